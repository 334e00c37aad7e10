"""What nodes offer to routers and to clients that look for the primary."""

from harness.client import LATEST, WAIT
from harness.ports import LOOPBACK
from harness.waiting import wait_until


def get_topology(client):
    reply = client.call("TOPOLOGY")
    return {name.decode(): value for name, value in zip(reply[::2], reply[1::2], strict=True)}


def test_topology_and_role_name_the_verified_nodes(cluster):
    primary, follower = cluster.start_primary(zone="east"), cluster.start_follower(zone="west")
    writer, reader = primary.connect(), follower.connect()
    position = writer.write("TABLE.CREATE", "table")
    reader.read("TABLE.LIST", *LATEST)
    primary_id, follower_id = writer.call("IDENTIFY"), reader.call("IDENTIFY")
    expected_followers = [[follower_id, follower.address.encode()]]
    wait_until(lambda: get_topology(writer)["followers"] == expected_followers, "the primary lists the follower")
    wait_until(lambda: get_topology(reader)["ready"] == 1, "the follower is ready")

    topology = get_topology(reader)
    assert topology.pop("staleness_ms") >= 0
    assert topology.pop("reader_count") >= 1
    assert topology.pop("checkpoint_id") <= follower.get_info()["checkpoint_id"]
    assert topology == {
        "node_id": follower_id,
        "database_id": get_topology(writer)["database_id"],
        "store_id": get_topology(writer)["store_id"],
        "term": 1,
        "claim_id": get_topology(writer)["claim_id"],
        "role": b"follower",
        "zone": b"west",
        "serving": 1,
        "ready": 1,
        "warm_percent": 100,
        "draining": 0,
        "promotable": 0,
        "applied_position": position,
        "write_timeout_ms": 10_000,
        "snapshot_timeout_ms": 30_000,
        "primary_id": primary_id,
        "primary_address": primary.address.encode(),
        "cache_only_ids": [],
        "followers": [],
    }
    host = LOOPBACK.encode()
    assert writer.call("ROLE") == [b"master", position, [[host, b"%d" % follower.port, b"0"]]]
    assert reader.call("ROLE") == [b"slave", host, primary.port, b"connected", position]


def test_recovering_node_reports_no_position(cluster):
    cluster.start_primary().connect().write("TABLE.CREATE", "table")
    follower = cluster.start_follower(use_proxies=True)
    follower.store_proxy.block()
    follower.restart()
    follower.wait_for_info(state="recovering")
    assert follower.get_info()["slave_repl_offset"] == "-1"
    assert not {"applied_position", "staleness_ms"} & get_topology(follower.connect()).keys()


def test_followers_are_listed_only_with_the_monitor_right(secure):
    port = secure.start_primary().port
    secure.start_follower()
    admin, merchant = secure.connect(port, "admin"), secure.connect(port, "shop1")
    wait_until(lambda: get_topology(admin)["followers"], "the primary lists the follower")
    assert get_topology(merchant)["followers"] == merchant.call("ROLE")[2] == []
    assert get_topology(merchant)["node_id"] == admin.call("IDENTIFY")
    assert [len(client.call("SENTINEL", "REPLICAS", "fstore")) for client in (admin, merchant)] == [1, 0]
    assert merchant.call("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "fstore")[1] == b"%d" % port


def test_barrier_needs_a_new_proof_despite_after_and_earlier_reads(cluster):
    cluster.start_primary(use_proxies=True)
    reader = cluster.start_follower(use_proxies=True).connect()
    reader.read("TABLE.LIST", "AFTER", 0, "BARRIER", *WAIT)
    for node in cluster.nodes:
        node.store_proxy.block()
    reader.read("TABLE.LIST")
    reader.expect_error("STALE", "TABLE.LIST", "AFTER", 0, "BARRIER", "WAIT", 100)
    for node in cluster.nodes:
        node.store_proxy.heal()
    reader.read("TABLE.LIST", "BARRIER", *WAIT)


def test_client_term_binds_writes_to_one_term(cluster):
    client = cluster.start_primary().connect()
    term = get_topology(client)["term"]
    assert client.call("CLIENT", "TERM", term + 1) == "OK"
    client.expect_error("ERR", "CLIENT", "TERM", -1)
    client.expect_error("READONLY", "TABLE.CREATE", "refused")
    assert client.call_transaction(["TABLE.CREATE", "refused"]).code == "READONLY"
    for accepted_term in (term, 0):
        assert client.call("CLIENT", "TERM", accepted_term) == "OK"
        client.write("TABLE.CREATE", accepted_term)
    assert client.read_latest("TABLE.LIST") == [b"0", b"%d" % term]
