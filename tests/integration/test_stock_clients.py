import pytest
import redis

from harness.ports import LOOPBACK
from harness.process import run_program


@pytest.mark.parametrize("protocol_option", ["-2", "-3"])
def test_redis_cli(primary, follower, name, protocol_option):
    script = f"TABLE.CREATE {name}\nMULTI\nROW.PUT {name} key 'two words'\nEXEC\n"
    output = run_program("redis-cli", protocol_option, "-p", primary.port, standard_input=script).stdout.split()
    assert output[1:3] == ["OK", "QUEUED"]
    read = ["ROW.GET", name, "key", "AFTER", output[3], "WAIT", 30_000]
    assert run_program("redis-cli", protocol_option, "-p", follower.port, *read).stdout.splitlines()[2] == "two words"


def test_redis_cli_pipe_mode(primary, writer, table):
    script = "".join(f"ROW.PUT {table} key{index} value\r\n" for index in range(1000))
    result = run_program("redis-cli", "-p", primary.port, "--pipe", standard_input=script)
    assert "errors: 0, replies: 1000" in result.stdout
    assert len(writer.read_latest("ROW.SCAN", table, "LIMIT", 2000)) == 2000


@pytest.mark.parametrize("pipeline_depth", [1, 16])
def test_redis_benchmark(primary, follower, writer, table, pipeline_depth):
    options = ["-c", 20, "-n", 1600, "-r", 10, "-P", pipeline_depth, "--csv"]
    result = run_program("redis-benchmark", "-p", primary.port, *options, "ROW.PUT", table, "__rand_int__", "value")
    assert result.returncode == 0, result.stderr
    assert len(writer.read_latest("ROW.SCAN", table)) == 20

    read_count = follower.get_info()["reads_total"]
    read = ["ROW.GET", table, "__rand_int__", "WAIT", 30_000]
    result = run_program("redis-benchmark", "-p", follower.port, *options, *read)
    assert result.returncode == 0, result.stderr
    assert follower.get_info()["reads_total"] >= read_count + 1600


def test_redis_py(primary, follower, name):
    with (
        redis.Redis(LOOPBACK, primary.port, client_name="test") as writer,
        redis.Redis(LOOPBACK, follower.port) as reader,
    ):
        assert writer.ping()
        assert reader.info()["role"] == "follower"
        transaction = writer.pipeline(transaction=True)
        transaction.execute_command("TABLE.CREATE", name)
        transaction.execute_command("ROW.PUT", name, "key", b"\x00\xff")
        position, _ = transaction.execute()
        assert reader.execute_command("ROW.GET", name, "key", "AFTER", position, "WAIT", 30_000)[2] == b"\x00\xff"
        with pytest.raises(redis.ReadOnlyError):
            reader.execute_command("ROW.DEL", name, "key")
        with pytest.raises(redis.ResponseError, match=r"^EXISTS position=\d+"):
            writer.execute_command("TABLE.CREATE", name)
