"""Lets a case decide how and when the rows of a put land."""

import asyncio
import contextlib
from unittest import mock

import leasehold
from leasehold import _samples


@contextlib.contextmanager
def writing_by(instead, *, once=True):
    """`instead(store, rows)` runs in a thread, and `store` takes any of those rows."""

    async def place(namespace, put, values, wait):
        if once:
            patch.stop()
        keys = [None] * len(values)

        def store(rows):
            for row in rows:
                prefix = f"{namespace.prefix}{put}/"
                keys[row] = namespace.client.put_under(prefix, values[row], keep=True)

        try:
            await asyncio.to_thread(instead, store, range(len(values)))
        except leasehold.Error as error:
            return [key or error for key in keys]
        return keys

    patch = mock.patch.object(_samples.Namespace, "place", place)
    patch.start()
    try:
        yield
    finally:
        patch.stop()
