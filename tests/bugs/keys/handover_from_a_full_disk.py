"""A takeover from a host whose disk is full leaves the validator with no host that can sign.

By default it is the old host's disk, and with --spare the spare's. The command may fail, but then
the old host must still be the validator. With --control no disk is full.
"""

from keysrig import *


def trial(folder):
    net = Net(folder, 3, followers=1, options=["--slot-ms", 100, "--block-size", 50_000])
    a, peer, other, b = net.hosts
    net.make_spare(b)
    full = b if "--spare" in sys.argv else a
    disk = full.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "none", disk], check=True)
    full.edit('data_dir = "data"', 'data_dir = "disk/data"')
    full.cli("format")
    for host in net.hosts:
        host.start()
    engine = Engine(net, {a: 0, peer: 1, other: 2, b: 0}, [peer], size=50_000)
    time.sleep(3)
    if not CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k"], capture_output=True)
        until(lambda: full.status().disk_fault, "a full disk", 40)
    time.sleep(float(os.environ.get("WAIT", 3)))
    check = b.cli("status", "--wait", 2, check=False)
    print("the spare's status exits with", check.returncode, re.findall(r"(?m)^(?:state|disk|error).*", check.said))
    if check.returncode:
        return False, "the guide's check of the spare fails"
    for _ in range(2):
        print(b.cli("take-over", "--from", a.config, "--wait", 5, check=False).said)
    since = time.time()
    time.sleep(3)
    codes = {(it["host"].index, it["code"]) for it in engine.calls if it["at"] > since and it["host"] in (a, b)}
    stands = [a.status().stands_by, b.status().stands_by]
    return stands[0] and not any(code == "OK" for _, code in codes), f"A and B stand by: {stands}; they get {codes}"


main(trial)
