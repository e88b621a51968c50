"""The declaration of an S3-compatible store, which the kinds s3, delta and iceberg share."""

from connector_request import Request, UserError

STORE_KEYS = {"endpoint", "region", "access_key_id", "secret_access_key", "session_token", "ca_file"}


class ObjectStore:
    """No attribute is left to a library's default, which would query AWS or the instance's metadata."""

    def __init__(self, request: Request) -> None:
        self.endpoint = request.get_option("endpoint")
        if not self.endpoint.startswith(("https://", "http://")) or "@" in self.endpoint:
            raise UserError("endpoint must be https://HOST[:PORT] or http://HOST[:PORT]")
        self.region = request.get_option("region")
        self.access_key_id = request.get_option("access_key_id")
        self.secret_access_key = request.get_option("secret_access_key")
        self.session_token = request.get_option("session_token", "") or None
