"""1010: a host with a spare key never reads its record of moves, so two validators that have failed over lose each other.

Validators 0 and 1 hand over to their spares, and the old hosts are turned off. The new hosts restart while the third
validator is down. In the control, the two move to the same addresses with `public_address` alone.
"""

import time

import keysrig as rig


def trial(folder):
    net = rig.Net(folder, 3, followers=2)
    old, third, spares = net.hosts[:2], net.hosts[2], net.hosts[3:]
    # Each of the two must be able to book its slots with the other alone.
    net.file.write_text(net.file.read_text().replace(f'{net.keys[2]}"\nstake = 1000', f'{net.keys[2]}"\nstake = 400'))
    pair = old if rig.CONTROL else spares
    for index, spare in enumerate(spares):
        if rig.CONTROL:
            old[index].put(f'public_address = "127.0.0.1:{spare.port}"')
        else:
            net.make_spare(spare, index)
    hosts = {old[0]: 0, old[1]: 1, third: 2, pair[0]: 0, pair[1]: 1}
    for host in hosts:
        host.start()
    engine = rig.Engine(net, hosts, pair, quorum=2)
    rig.until(lambda: len(engine.final) > 3, "blocks")
    if not rig.CONTROL:
        for host, spare in zip(old, spares):
            spare.cli("take-over", "--from", host.config)
        for host in old:
            host.stop()

    def know_each_other():
        return all(f":{spares[1 - index].port}" in it.cli("peers").said for index, it in enumerate(pair))

    rig.until(know_each_other, "the two to meet")
    time.sleep(3)
    for host in third, *pair:
        host.stop()
    before = len(engine.final)
    for host in pair:
        host.start()
    goes_on = rig.until(lambda: len(engine.final) > before + 3, None, 20)
    records = [it.name.split("-")[1][:8] for it in pair[0].folder.glob("*.terms/*.moves")]
    print(f"the validator is {net.keys[0][:8]}, and its host's records of moves are named for {records}")
    return not goes_on, f"{len(engine.final) - before} final blocks since the restart; they have met: {know_each_other()}"


rig.main(trial)
