// Executes requests with go-redis; see Driver in test_libraries.py.
package main

import (
	"encoding/json"
	"log"
	"net"
	"os"
	"strings"
	"time"

	"gopkg.in/redis.v5"
)

const readTimeout = 15 * time.Second

// The library judges a connection by a pipeline's first error, and would reuse it after a later timeout.
type closingConnection struct{ net.Conn }

func (connection closingConnection) Read(buffer []byte) (int, error) {
	byteCount, err := connection.Conn.Read(buffer)
	if err != nil {
		connection.Close()
	}
	return byteCount, err
}

// This version repeats no command by default. Versions 8 and 9 need MaxRetries: -1.
func createClient(mode string, ports []string) *redis.Client {
	var addresses []string
	for _, port := range ports {
		addresses = append(addresses, "127.0.0.1:"+port)
	}
	if mode == "router" {
		options := redis.Options{Addr: addresses[0], ReadTimeout: readTimeout}
		if os.Getenv("USE_LIBRARY_DEFAULTS") == "" {
			options.Dialer = func() (net.Conn, error) {
				connection, err := net.DialTimeout("tcp", addresses[0], 5*time.Second)
				return closingConnection{connection}, err
			}
		}
		return redis.NewClient(&options)
	}
	return redis.NewFailoverClient(
		&redis.FailoverOptions{MasterName: "fstore", SentinelAddrs: addresses, ReadTimeout: readTimeout})
}

func executeCommands(client *redis.Client, arguments [][]any) (any, error) {
	if len(arguments) == 1 {
		command := redis.NewCmd(arguments[0]...)
		err := client.Process(command)
		return command.Val(), err
	}
	execute := client.TxPipelined
	if arguments[0][0] == "PIPELINE" { // The other commands then form no transaction.
		execute, arguments = client.Pipelined, arguments[1:]
	}
	commands, err := execute(func(transaction *redis.Pipeline) error {
		for _, command := range arguments {
			if err := transaction.Process(redis.NewCmd(command...)); err != nil {
				return err
			}
		}
		return nil
	})
	var replies []any
	for _, command := range commands {
		replies = append(replies, command.(*redis.Cmd).Val())
	}
	return replies, err
}

func main() {
	redis.SetLogger(log.Default())
	client := createClient(os.Args[1], os.Args[2:])
	decoder, encoder := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for decoder.More() {
		var arguments [][]any
		if err := decoder.Decode(&arguments); err != nil {
			log.Fatal(err)
		}
		reply, err := executeCommands(client, arguments)
		response := map[string]any{"reply": reply}
		if err != nil {
			response = map[string]any{"error": err.Error()}
			// The library keeps a connection to the former primary if it was busy during the switchover.
			if strings.HasPrefix(err.Error(), "READONLY") && os.Getenv("USE_LIBRARY_DEFAULTS") == "" {
				client.Close()
				client = createClient(os.Args[1], os.Args[2:])
			}
		}
		if err := encoder.Encode(response); err != nil {
			log.Fatal(err)
		}
	}
}
