"""The ports of the controllers, and the interfaces and timeouts of a script's clients."""
import dataclasses
from typing import Literal

# Controller i listens on each of these plus i. Its UDP port has the number of its API port.
API_PORT, MODBUS_PORT, IEC104_PORT, DNP3_PORT = 14000, 17000, 20000, 23000


@dataclasses.dataclass(frozen=True)
class ClientSettings:
    has_modbus: bool = True
    has_iec104: bool = False
    has_dnp3: bool = False
    # The interface that Cluster.has_output, count_valid and wait_for_output read.
    output_interface: Literal['modbus', '/v1/output', '/v1/status'] = 'modbus'
    # The defaults of HTTPClient.send_request and HTTPClient.get_json.
    request_timeout_s: float = 8
    get_timeout_s: float = 8
    # Whether an HTTP request is sent once more after status 307.
    follows_redirect: bool = False
    modbus_timeout_s: float = 1
    cli_timeout_s: float = 60
    # The polling of Cluster.wait_for_output and HTTPClient.
    wait_timeout_s: float = 20
    poll_interval_s: float = 0.05


MODBUS_OUTPUTS = ClientSettings()
HTTP_OUTPUTS = ClientSettings(output_interface='/v1/output', get_timeout_s=2, modbus_timeout_s=2, cli_timeout_s=200)
ALL_PROTOCOLS = ClientSettings(has_iec104=True, request_timeout_s=12, get_timeout_s=12)
HTTP_ONLY = ClientSettings(has_modbus=False, output_interface='/v1/status', follows_redirect=True)
HTTP_ONLY_SHORT_TIMEOUT = ClientSettings(has_modbus=False, output_interface='/v1/status', request_timeout_s=2,
                                         get_timeout_s=2, wait_timeout_s=30, poll_interval_s=0.1)
