"""Records what clients send and get while nodes fail, and holds the record to the promises."""
