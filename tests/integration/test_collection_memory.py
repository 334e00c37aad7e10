"""The memory of garbage collection is bounded, however well the pages compress."""

import json
import subprocess

from harness.process import build_environment
from harness.transfer import IMPORTED_PACK_PREFIX, SHORT_RETENTION, format_command, run_successfully
from harness.waiting import wait_until

MIB = 1 << 20
TABLE_COUNT = 160
ROW_COUNT = 1000


def make_key(index):
    return f"{index:06}".ljust(4096)


def test_rewriting_packs_of_padded_keys_takes_bounded_memory(cluster):
    primary = cluster.start_primary(memory_cache="256MiB", **SHORT_RETENTION)
    command = [str(argument) for argument in format_command(cluster, "import", "-", format="jsonl", stage=True)]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=build_environment()
    ) as importer:
        for table in range(TABLE_COUNT):
            rows = [(f"t{table:03}:large", make_key(index)) for index in range(ROW_COUNT)]
            for name, key in [*rows, (f"t{table:03}:small", "key")]:
                print(json.dumps({"table": name, "key": key, "value": "v"}), file=importer.stdin)
        import_id = importer.communicate()[0].strip()
    assert importer.returncode == 0
    # The packs are small, so the primary starts to combine them at the commit.
    imported_bytes = sum(cluster.store.list_objects(IMPORTED_PACK_PREFIX).values())

    client = primary.connect()
    run_successfully(cluster, "import", commit=import_id)
    client.write("TABLE.DROP", *(f"t{table:03}:large" for table in range(TABLE_COUNT) if table % 4 != 0))
    wait_until(lambda: sum(cluster.store.list_objects("packs/").values()) < imported_bytes / 2, "packs are rewritten")
    assert primary.get_peak_resident_bytes() < 640 * MIB
    for table in range(0, TABLE_COUNT, 4):
        assert client.read("ROW.GET", f"t{table:03}:large", make_key(ROW_COUNT - 1)).result == b"v"
