#!/usr/bin/python3
"""A small shop on fstore: opens a merchant, sells its stock to concurrent customers and audits the result.

Usage: shop.py [HOST:PORT,...]
"""

import json
import sys
import uuid
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

import fstore

DEFAULT_ADDRESSES = "127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403"
INITIAL_STOCK = {"kettle": 5, "teapot": 20}
CUSTOMER_COUNT = 16
REFUSED_ORDER = b'{"refused": true}'


def list_products(orders: Iterable[fstore.Row]) -> list[str]:
    return [json.loads(order.value)["product"] for order in orders if order.value != REFUSED_ORDER]


class Shop:
    """One merchant's tables. Each method stands for a web request, and the token for the customer's cookie."""

    def __init__(self, client: fstore.Client, merchant: str) -> None:
        self.client = client
        self.stock_table = f"{merchant}:stock"
        self.orders_table = f"{merchant}:orders"

    def create_tables(self) -> str:
        session = self.client.create_session()
        with session.open_transaction() as transaction:
            transaction.create_tables(self.stock_table, self.orders_table)
            transaction.put_many(self.stock_table, {product: str(count) for product, count in INITIAL_STOCK.items()})
        return session.token

    def place_order(self, token: str, customer: str, product: str) -> str:
        """Sells one item if there is one. Never sells it twice or after returning, even if the primary fails."""
        session = self.client.create_session(token)
        order_key = f"{customer}/{uuid.uuid4()}"
        may_still_commit = False
        while True:
            stock, order = session.get_many([(self.stock_table, product), (self.orders_table, order_key)])
            stock_count = int(stock or 0)
            if order is not None or (stock_count == 0 and not may_still_commit):
                return session.token
            try:
                with session.open_transaction() as transaction:
                    # Of all attempts, at most one commits. So a refusal keeps an earlier one from committing later.
                    new_order = json.dumps({"product": product}).encode() if stock_count > 0 else REFUSED_ORDER
                    transaction.compare_and_set(self.orders_table, order_key, expected=None, value=new_order)
                    if stock_count > 0:
                        transaction.compare_and_set(
                            self.stock_table, product, expected=stock, value=str(stock_count - 1)
                        )
                return session.token
            except fstore.ConflictError:
                continue  # The session has advanced, so the next read sees the cause.
            except fstore.IndeterminateError:
                may_still_commit = True

    def list_orders(self, token: str, customer: str) -> list[str]:
        rows = self.client.create_session(token).iterate_rows(self.orders_table, prefix=f"{customer}/")
        return list_products(rows)

    def count_items(self) -> dict[str, tuple[int, int]]:
        """Returns the items in stock and the items sold of each product, at one position."""
        with self.client.create_session().open_snapshot(latest=True) as snapshot:
            sold = list_products(snapshot.iterate_rows(self.orders_table))
            stock = {row.key.decode(): int(row.value) for row in snapshot.iterate_rows(self.stock_table)}
        return {product: (count, sold.count(product)) for product, count in stock.items()}

    def drop_tables(self) -> None:
        self.client.create_session().drop_tables(self.stock_table, self.orders_table)


def run_shop(client: fstore.Client) -> None:
    shop = Shop(client, f"example-{uuid.uuid4().hex[:8]}")
    initial_token = shop.create_tables()

    def run_customer(index: int) -> int:
        token = initial_token
        for product in INITIAL_STOCK:
            token = shop.place_order(token, f"customer-{index}", product)
        return len(shop.list_orders(token, f"customer-{index}"))

    with ThreadPoolExecutor(CUSTOMER_COUNT) as executor:
        order_count = sum(executor.map(run_customer, range(CUSTOMER_COUNT)))
    print(f"{CUSTOMER_COUNT} customers see {order_count} orders")
    for product, (stock_count, sold_count) in shop.count_items().items():
        print(f"{product}: {sold_count} sold, {stock_count} in stock")
    shop.drop_tables()


if __name__ == "__main__":
    with fstore.Client(sys.argv[1] if len(sys.argv) > 1 else DEFAULT_ADDRESSES) as shop_client:
        run_shop(shop_client)
