"""A client of the controllers' HTTP API."""
import concurrent.futures
import contextlib
import http.client
import json
import re
from collections.abc import Iterable
from typing import Any, NamedTuple

from harness.cluster_file import TextEdit
from harness.settings import API_PORT, ClientSettings
from harness.timing import Predicate, start_thread, wait_until

JSONObject = dict[str, Any]
# The state and the setpoint_kw of each slot.
Outcomes = dict[int, tuple[str, int | None]]
# The setpoint_kw, the ID of the owner, and the last_slot.
Hold = tuple[int, int | None, int | None]
SLOTS_PER_PAGE = 1000
ONE_SLOT_TIMEOUT_S = 10
SUMMARY_KEYS = ('epoch', 'armed', 'reason', 'voting_problem', 'setpoint', 'order', 'retained_kw', 'fall_pending',
                'bounds', 'unlisted', 'blocked')


class Reply(NamedTuple):
    status: int
    body: JSONObject


class HTTPOutput(NamedTuple):
    kilowatts: int | None
    is_valid: bool


def extract_holds(status: JSONObject) -> list[Hold]:
    return [(hold['setpoint_kw'], hold['owner'] and hold['owner']['id'], hold['last_slot']) for hold in status['holds']]


class HTTPClient:
    """Opens a new connection for each request. The parameter i is the ID of the controller."""

    def __init__(self, settings: ClientSettings) -> None:
        self.settings = settings
        self.default_headers: dict[str, str] = {}

    def send_request(self, i: int, method: str, path: str, body: JSONObject | None = None, timeout_s: float = 0,
                     headers: dict[str, str] | None = None) -> Reply:
        """Return Reply(0, {}) if the connection fails or times out."""
        timeout_s = timeout_s or self.settings.request_timeout_s
        connection = http.client.HTTPConnection('127.0.0.1', API_PORT + i, timeout=timeout_s)
        try:
            for _ in range(2 if self.settings.follows_redirect else 1):
                connection.request(method, path, json.dumps(body) if body else None, headers or self.default_headers)
                response = connection.getresponse()
                content = response.read()
                if response.status != 307:
                    break
            return Reply(response.status, json.loads(content))
        except (OSError, http.client.HTTPException):
            return Reply(0, {})
        finally:
            connection.close()

    def get_json(self, i: int, path: str) -> JSONObject:
        return self.send_request(i, 'GET', path, timeout_s=self.settings.get_timeout_s).body

    def get_status(self, i: int) -> JSONObject:
        return self.get_json(i, '/v1/status')

    def get_output(self, i: int, path: str = '/v1/output') -> HTTPOutput | None:
        output = self.get_json(i, path).get('output')
        return HTTPOutput(output['setpoint_kw'], output['valid']) if output else None

    def get_output_kw(self, i: int) -> int | None:
        """Return the output of the status, valid or not. The controller must reply."""
        kilowatts: int | None = self.get_status(i)['output']['setpoint_kw']
        return kilowatts

    def get_metric(self, i: int, name: str) -> float:
        with contextlib.closing(http.client.HTTPConnection('127.0.0.1', API_PORT + i, timeout=5)) as connection:
            connection.request('GET', '/metrics')
            return float(re.findall(rf'(?m)^{name} (\S+)', connection.getresponse().read().decode())[0])

    def list_holds(self, i: int) -> list[Hold]:
        return extract_holds(self.get_status(i))

    def get_summary(self, i: int) -> JSONObject:
        """Return the main fields of the status. The controller must reply."""
        status = self.get_status(i)
        holds = extract_holds(status)
        return {'output_kw': status['output']['setpoint_kw'], 'valid': status['output']['valid'], 'holds': holds,
                'stage': status.get('configuration', {}).get('stage'), **{key: status.get(key) for key in SUMMARY_KEYS}}

    def format_status(self, i: int) -> str:
        return ' '.join(f'{key}={value!r}' for key, value in self.get_summary(i).items() if value not in (None, '', []))

    def print_statuses(self, ids: Iterable[int]) -> None:
        for i in ids:
            try:
                print(f'  controller {i}: {self.format_status(i)}')
            except KeyError:
                print(f'  controller {i}: no status')

    def list_slots(self, i: int, first_slot: int, last_slot: int) -> list[JSONObject]:
        rows: list[JSONObject] = self.get_json(i, f'/v1/slots?from={first_slot}&to={last_slot}')['slots']
        return rows

    def read_outcomes(self, i: int, first_slot: int, last_slot: int) -> Outcomes:
        return {row['slot']: (row['state'], row['setpoint_kw'])
                for start in range(first_slot, last_slot + 1, SLOTS_PER_PAGE)
                for row in self.list_slots(i, start, min(last_slot, start + SLOTS_PER_PAGE - 1))}

    def count_pending(self, i: int, first_slot: int, last_slot: int) -> int:
        return sum(state == 'pending' for state, _ in self.read_outcomes(i, first_slot, last_slot).values())

    def put_proposal(self, i: int, kilowatts: int, slot_count: int = 10000) -> Reply:
        return self.send_request(i, 'PUT', '/v1/proposal', {'setpoint_kw': kilowatts, 'slot_count': slot_count})

    def start_one_slot_proposal(self, i: int, kilowatts: int) -> concurrent.futures.Future[Reply]:
        """Return once the request has reached the controller's host. Its reply waits for the decision of its slot."""
        connection = http.client.HTTPConnection('127.0.0.1', API_PORT + i, timeout=ONE_SLOT_TIMEOUT_S)
        connection.request('PUT', '/v1/proposal', json.dumps({'setpoint_kw': kilowatts}), self.default_headers)
        reply: concurrent.futures.Future[Reply] = concurrent.futures.Future()

        def read_reply() -> None:
            with contextlib.closing(connection):
                try:
                    response = connection.getresponse()
                    reply.set_result(Reply(response.status, json.loads(response.read())))
                except (OSError, ValueError, http.client.HTTPException):
                    reply.set_result(Reply(0, {}))

        start_thread(read_reply)
        return reply

    def put_confirmed_proposal(self, i: int, kilowatts: int, slot_count: int = 10000) -> None:
        """Repeat the proposal until it gets status 200."""
        self.wait_until(lambda: self.put_proposal(i, kilowatts, slot_count).status == 200)

    def apply_edit(self, i: int, edit_text: TextEdit, timeout_s: float = 60) -> JSONObject:
        """Apply an edit of the cluster file that is in force, and return the body of the reply."""
        text = edit_text(self.get_json(i, '/v1/configuration')['cluster_file'])
        body = require_success(self.send_request(i, 'PUT', '/v1/configuration', {'cluster_file': text}, timeout_s))
        assert body['applied'], f'configuration change: body={body}, expected applied=True'
        return body

    def wait_for_stage(self, i: int, stage: str) -> None:
        """Wait until the change of the configuration has reached stage. The stage without a change is 'stable'."""
        self.wait_until(lambda: self.get_status(i).get('configuration', {}).get('stage') == stage)

    def wait_until(self, predicate: Predicate) -> None:
        wait_until(predicate, self.settings.wait_timeout_s, self.settings.poll_interval_s)


def require_success(reply: Reply) -> JSONObject:
    """Return the body of reply. A status other than 200 is a setup failure."""
    assert reply.status == 200, f'setup request got {reply}, expected status 200'
    return reply.body
