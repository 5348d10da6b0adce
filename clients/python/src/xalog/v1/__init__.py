"""Messages generated from proto/xalog/v1/xalog.proto by `clients/python/check generate`."""
