import json

import pytest

from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.transfer import (
    SHORT_RETENTION,
    generate_tables,
    run_command,
    run_successfully,
    start_command,
    write_shuffled_file,
)
from harness.waiting import wait_until


def test_verification_covers_the_history_and_the_hot_sets(cluster, tmp_path):
    primary = cluster.start_primary(create_history="1h", **SHORT_RETENTION)
    run_successfully(cluster, "import", write_shuffled_file(tmp_path / "rows.jsonl", generate_tables("shop:", [100])))
    primary.wait_for_checkpoint(primary.connect().write("TABLE.DROP", "shop:0"))
    run_successfully(cluster, "purge")
    report = json.loads(run_successfully(cluster, "inspect", verify=True, json=True))
    assert report["kept_checkpoint_count"] >= 1
    assert report["checked_page_count"] > 10

    missing_pack, damaged_pack = cluster.store.list_objects("packs/")
    last_segment = max(cluster.store.list_objects("log/"))
    cluster.store.delete_object(missing_pack)
    cluster.store.put_object(damaged_pack, b"damage" + cluster.store.get_object(damaged_pack)[6:])
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "later"))
    cluster.store.delete_object(last_segment)
    hot_set = f"hot-sets/{cluster.store.get_key_namespace()}0123456789abcdef"
    cluster.store.put_object(hot_set, b"damage")
    result = run_command(cluster, "inspect", verify=True, json=True)
    assert result.returncode == 3
    damaged_keys = {finding["object"] for finding in json.loads(result.stdout)["damage"]}
    assert damaged_keys == {missing_pack, damaged_pack, last_segment, hot_set}


@pytest.mark.parametrize("is_expired", [False, True], ids=["thinned", "expired"])
def test_lost_segment_after_a_checkpoint_that_leaves_during_the_verification(cluster, tmp_path, is_expired):
    def list_kept_ids():
        return [kept["id"] for kept in json.loads(run_successfully(cluster, "history", json=True))["checkpoints"]]

    def import_table(name):
        run_successfully(cluster, "import", write_shuffled_file(tmp_path / "rows.jsonl", {name: {b"1": b"placed"}}))
        primary.wait_for_checkpoint(primary.get_info()["applied_position"])

    primary = cluster.start_primary(create_history="24h")
    wait_until(list_kept_ids, "the history starts")
    import_table(b"orders")
    kept_id = list_kept_ids()[-1]
    client = primary.connect()
    for value in ("paid", "lost-segment", "shipped"):
        position = client.write_to_store("ROW.PUT", "orders", "1", value)
    primary.wait_for_checkpoint(position)
    [lost_key] = [key for key in cluster.store.list_objects("log/") if b"lost-segment" in cluster.store.get_object(key)]
    cluster.store.delete_object(lost_key)

    gate = start_request_gate(cluster)
    gate.hold_from("GET", "/packs/")
    verification = start_command(cluster, "inspect", verify=True, store=format_store_url(gate.port))
    gate.wait_until_holding()
    if is_expired:
        run_successfully(cluster, "history", keep="0s")
    else:
        import_table(b"carts")
    wait_until(lambda: kept_id not in list_kept_ids(), f"checkpoint {kept_id} leaves the history")
    gate.release_requests()
    assert verification.wait_for_exit() == (0 if is_expired else 3)
    assert (lost_key in verification.read_log()) != is_expired
