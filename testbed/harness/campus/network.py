"""One machine's hosts, each in a namespace behind a shaped link and the machine's address."""

import subprocess
from pathlib import Path

from harness.campus.plan import GATEWAY, SUBNET_PREFIX, Plan, PlannedHost
from harness.network import GSO_MAX_BYTES, build_shaper_command, run_batch


def forward_ports(hosts: list[PlannedHost]) -> None:
    address = hosts[0].machine_address
    ports = ", ".join(f"{host.port}-{host.port + 1} : {host.private_address}" for host in hosts)
    rules = f"""table ip campus {{
        chain inbound {{
            type nat hook prerouting priority dstnat
            ip daddr {address} dnat to tcp dport map {{ {ports} }}
        }}
        chain outbound {{
            type nat hook postrouting priority srcnat
            ip saddr {SUBNET_PREFIX}.0/24 snat to {address}
        }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def attach_host(plan: Plan, host: PlannedHost) -> None:
    mtu = f"mtu {plan.mtu}"
    run_batch(
        "ip",
        None,
        [
            f"netns add {host.namespace}",
            f"link add {host.device} {mtu} type veth peer name eth0 {mtu} netns {host.namespace}",
            f"address add {GATEWAY}/32 dev {host.device}",
            f"link set {host.device} addrgenmode none up",
            f"route replace {host.private_address} dev {host.device}",
        ],
    )
    run_batch(
        "ip",
        host.namespace,
        [
            "link set lo up",
            f"link set eth0 addrgenmode none gso_max_size {max(GSO_MAX_BYTES, plan.mtu + 400)} up",
            f"address add {host.private_address}/32 dev eth0",
            f"route add default via {GATEWAY} dev eth0 onlink congctl cubic",
        ],
    )
    rate_mbit = plan.workload.get_link_mbit(host.index)
    for namespace, device in ((None, host.device), (host.namespace, "eth0")):
        shaper = build_shaper_command(device, rate_mbit, plan.workload.cluster.queue_ms)
        run_batch("tc", namespace, [shaper])


def cut_link(host: PlannedHost) -> None:
    """Other hosts get no FIN, RST or ICMP error."""
    commands = [f"route replace blackhole {host.private_address}", f"link set {host.device} down"]
    run_batch("ip", None, commands)


def detach_host(host: PlannedHost) -> None:
    run_batch("ip", None, [f"link del {host.device}", f"netns del {host.namespace}"])
