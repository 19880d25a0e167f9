"""An upgrade of 16 controllers while an order, a block and 12 holds on 6 levels are in force."""
from harness import *

ORDER_KW, BLOCKED_SITE, IDLE_SITE, OBSERVER = 90000, 15, 12, 13
LEVELS_KW = [10000 * (index + 1) for index in range(6)]
FIRST_EXACT_INDEX = 2


def list_outcomes(cluster, i, first_slot, last_slot):
    return [(row['slot'], row['state'], row.get('setpoint_kw'), row.get('output_kw')) for row in cluster.get_json(i, f'/v1/slots?from={first_slot}&to={last_slot}')['slots']]


def write_confirmed_proposal(cluster, site, kilowatts):
    wait_until(lambda: cluster.write_modbus_proposal(site, kilowatts) == 0)


def check_upgrade(replace_binaries):
    """Call replace_binaries(cluster) on a running cluster of the old release, and report what it has lost."""
    cluster = Cluster(16, 3, binary=BINARIES[0 if IS_CONTROL else 1])
    cluster.start_nodes(cluster.ids)
    cluster.wait_for_output(0)
    first_slot = get_slot()
    # At b1f4541, only a proposal that was the setpoint leaves a hold. So the first six lapse before the others are written.
    for first_site in (0, len(LEVELS_KW)):
        for index, kilowatts in enumerate(LEVELS_KW):
            write_confirmed_proposal(cluster, first_site + index, kilowatts)
            wait_until(lambda: cluster.get_json(OBSERVER, f'/v1/slots/{get_slot() - 1}')['setpoint_kw'] == kilowatts)
        time.sleep(5.5)
    cluster.run_checked('block', BLOCKED_SITE, cluster.get_address_flag(OBSERVER))
    cluster.run_checked('order', ORDER_KW, '--slot-count', 100000, cluster.get_address_flag(OBSERVER))
    cluster.wait_for_output(ORDER_KW)
    last_slot, order = get_slot(), cluster.get_status(OBSERVER)['order']
    wait_until(lambda: all(row[1] != 'pending' for row in list_outcomes(cluster, OBSERVER, first_slot, last_slot)))
    history, outputs, is_done = list_outcomes(cluster, OBSERVER, first_slot, last_slot), set(), threading.Event()

    def read_outputs():
        while not is_done.wait(0.05):
            outputs.update(output[0] for output in map(cluster.read_output, cluster.ids) if output)

    def write_low_value():
        while not is_done.wait(0.5):
            cluster.write_modbus_proposal(IDLE_SITE, 5000)

    threads = [start_thread(read_outputs), start_thread(write_low_value)]
    cluster.binary = BINARIES[0]
    replace_binaries(cluster)
    cluster.wait_for_output(ORDER_KW)
    time.sleep(3)
    is_done.set()
    for thread in threads:
        thread.join()

    status = cluster.get_status(OBSERVER)
    comparisons = [
        ('outputs', outputs, {ORDER_KW}), ('blocked', [site['id'] for site in status['blocked']], [BLOCKED_SITE]),
        *((f'order.{key}', status['order'][key], order[key]) for key in ('setpoint_kw', 'last_slot')),
        ('controllers with another history', [i for i in cluster.ids if list_outcomes(cluster, i, first_slot, last_slot) != history], []),
    ]
    write_confirmed_proposal(cluster, IDLE_SITE, 0)
    cluster.run_checked('order', 0, '--slot-count', 1, cluster.get_address_flag(OBSERVER))
    # No source has written since the upgrade, so only the converted state keeps the holds.
    holds = {site: LEVELS_KW[site % len(LEVELS_KW)] for site in range(2 * len(LEVELS_KW))}
    time.sleep(1.5)
    comparisons.append(('output after the order', cluster.read_output(OBSERVER)[0], LEVELS_KW[-1]))
    for index in reversed(range(len(LEVELS_KW))):
        if index == FIRST_EXACT_INDEX:
            for site, kilowatts in holds.items():
                write_confirmed_proposal(cluster, site, kilowatts)
            cluster.run_checked('release', '--absent', cluster.get_address_flag(OBSERVER))
        # On every second level, the later hold is the one that remains.
        for site in [index, index + len(LEVELS_KW)][::1 if index % 2 else -1]:
            write_confirmed_proposal(cluster, site, 0)
            del holds[site]
            expected_kw = max(holds.values(), default=0)
            time.sleep(1.5)
            if index <= FIRST_EXACT_INDEX:
                poll_until(lambda: cluster.has_output(expected_kw), 5)
            output_kw = cluster.read_output(OBSERVER)[0]
            # Until `release --absent`, an inherited bound may keep more load shed.
            comparisons.append((f'output after site {site} wrote 0', output_kw if index <= FIRST_EXACT_INDEX else min(output_kw, expected_kw), expected_kw))
    differences = [f'{name}: {actual}, expected {expected}' for name, actual, expected in comparisons if actual != expected]
    report_result(differences, '; '.join(differences) or f'the output, the order, the block, 12 holds and {len(history)} slots are kept')
