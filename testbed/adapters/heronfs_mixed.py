"""heronfs through two interfaces: readers with an odd host index use a mount, the others `cat`."""

from adapters import heronfs, heronfs_mount
from harness.adapter import ByteRange
from harness.host import Host


def select_adapter_class(host: Host) -> type[heronfs.HeronfsAdapter]:
    return heronfs_mount.HeronfsMountAdapter if host.index % 2 else heronfs.HeronfsAdapter


class HeronfsMixedAdapter(heronfs_mount.HeronfsMountAdapter):
    def start_cluster(self) -> None:
        """A mount starts before its first read, so `idle_rss_mib_max` covers only the peers."""
        heronfs.HeronfsAdapter.start_cluster(self)

    def build_cat_argv(self, host: Host, name: str, byte_range: ByteRange | None) -> list[str]:
        return select_adapter_class(host).build_cat_argv(self, host, name, byte_range)

    def drop_client_cache(self, host: Host) -> None:
        select_adapter_class(host).drop_client_cache(self, host)
