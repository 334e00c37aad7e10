// Executes requests with go-redis; see Driver in test_libraries.py.
package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"log"
	"net"
	"os"
	"strings"
	"time"

	"gopkg.in/redis.v5"
)

const readTimeout = 15 * time.Second
const sentinelTimeout = 2 * time.Second

// Delivers only complete lines, because the library accepts the first digits of an integer before a read error.
// Closes itself after that error, because the library judges a connection by a pipeline's first error only.
type closingConnection struct {
	net.Conn
	reader     *bufio.Reader
	unreadLine []byte
}

func (connection *closingConnection) Read(buffer []byte) (int, error) {
	if len(connection.unreadLine) == 0 {
		line, err := connection.reader.ReadBytes('\n')
		if err != nil {
			connection.Close()
			return 0, err
		}
		connection.unreadLine = line
	}
	byteCount := copy(buffer, connection.unreadLine)
	connection.unreadLine = connection.unreadLine[byteCount:]
	return byteCount, nil
}

func dialServer(address string) (net.Conn, error) {
	connection, err := net.DialTimeout("tcp", address, 5*time.Second)
	if err != nil {
		return nil, err
	}
	return &closingConnection{Conn: connection, reader: bufio.NewReader(connection)}, nil
}

// Replaces NewFailoverClient(), which accepts no Dialer.
func dialPrimary(sentinelAddresses []string) (net.Conn, error) {
	for _, address := range sentinelAddresses {
		sentinel := redis.NewClient(
			&redis.Options{Addr: address, DialTimeout: sentinelTimeout, ReadTimeout: sentinelTimeout})
		command := redis.NewStringSliceCmd("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "fstore")
		err := sentinel.Process(command)
		sentinel.Close()
		if err != nil {
			continue
		}
		if connection, err := dialServer(net.JoinHostPort(command.Val()[0], command.Val()[1])); err == nil {
			return connection, nil
		}
	}
	return nil, fmt.Errorf("none of the sentinels %v names a reachable primary", sentinelAddresses)
}

// This version repeats no command by default. Versions 8 and 9 need MaxRetries: -1.
func createClient(mode string, ports []string) *redis.Client {
	var addresses []string
	for _, port := range ports {
		addresses = append(addresses, "127.0.0.1:"+port)
	}
	options := redis.Options{Addr: addresses[0], ReadTimeout: readTimeout}
	if os.Getenv("USE_LIBRARY_DEFAULTS") == "" {
		options.Dialer = func() (net.Conn, error) {
			if mode == "router" {
				return dialServer(addresses[0])
			}
			return dialPrimary(addresses)
		}
	} else if mode == "sentinel" {
		return redis.NewFailoverClient(
			&redis.FailoverOptions{MasterName: "fstore", SentinelAddrs: addresses, ReadTimeout: readTimeout})
	}
	return redis.NewClient(&options)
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
