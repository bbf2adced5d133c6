"""heronfs through three interfaces: the readers use `cat`, a mount and S3 in turn."""

from adapters import heronfs, heronfs_mount, heronfs_s3
from harness.adapter import ByteRange
from harness.host import Host

INTERFACES: dict[str, type[heronfs.HeronfsAdapter]] = {
    "cat": heronfs.HeronfsAdapter,
    "mount": heronfs_mount.HeronfsMountAdapter,
    "s3": heronfs_s3.HeronfsS3Adapter,
}


class HeronfsMixedAdapter(heronfs_mount.HeronfsMountAdapter, heronfs_s3.HeronfsS3Adapter):
    def start_cluster(self) -> None:
        """A front end starts before its first read, so `idle_rss_mib_max` covers only the peers."""
        heronfs.HeronfsAdapter.start_cluster(self)

    def get_interface_name(self, host: Host) -> str:
        readers = self.cluster.readers
        return list(INTERFACES)[readers.index(host) % len(INTERFACES) if host in readers else 0]

    def build_cat_argv(self, host: Host, name: str, byte_range: ByteRange | None) -> list[str]:
        adapter_class = INTERFACES[self.get_interface_name(host)]
        return adapter_class.build_cat_argv(self, host, name, byte_range)

    def drop_client_cache(self, host: Host) -> None:
        INTERFACES[self.get_interface_name(host)].drop_client_cache(self, host)
