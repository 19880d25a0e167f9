"""Edits of a cluster file, as text or as a parsed document."""
import json
import re
from collections.abc import Callable, Iterable
from typing import Any

from harness.settings import API_PORT

Document = dict[str, Any]
TextEdit = Callable[[str], str]


def set_key(text: str, key: str, value: object) -> str:
    """Replace the value of key, which starts a line at any indentation."""
    text, match_count = re.subn(rf'(?m)^( *{key}): .*$', rf'\1: {value}', text)
    assert match_count, f'the cluster file has no key={key}'
    return text


def set_policy(text: str, policy: str) -> str:
    """Replace the whole policy by the comma-separated entries of policy."""
    return re.sub(r'(?m)^policy:.*\n(?: +.*\n)*', '', text) + f'policy: {{{policy}}}\n'


def set_sources(text: str, i: int, sources: str) -> str:
    """Replace the sources of controller i by the YAML list sources."""
    def replace_entry(match: re.Match[str]) -> str:
        return re.sub(r', sources: \[[^]]*]', '', match[1]) + f', sources: {sources}}}'

    return re.sub(rf'({{id: {i},.*)}}', replace_entry, text)


def parse_value(text: str) -> Any:
    text = text.strip()
    if text.startswith('{'):
        return {key: parse_value(value) for key, value in re.findall(r"(\w+): ('[^']*'|[^,}]*)", text)}
    if text.startswith('[{'):
        return [parse_value(entry) for entry in re.findall(r'{[^}]*}', text)]
    try:
        return json.loads(text)
    except ValueError:
        return text.strip("'")


def parse_document(text: str) -> Document:
    """Parse the subset of YAML that `init` and `config show` write."""
    document: Document = {}
    parents = [document]
    for line in text.splitlines():
        if not line.strip() or line.startswith('#'):
            continue
        if line.startswith('  - '):
            document['controllers'].append(parse_value(line[4:]))
            continue
        depth = (len(line) - len(line.lstrip())) // 2
        key, _, value = line.strip().partition(':')
        parents[depth][key] = parse_value(value) if value else [] if key == 'controllers' else {}
        parents[depth + 1:] = [parents[depth][key]]
    return document


def format_document(document: Document) -> str:
    return ''.join(f'{key}: {json.dumps(value)}\n' for key, value in document.items())


def find_entry(document: Document, i: int) -> Document:
    entries: list[Document] = document['controllers']
    return next(entry for entry in entries if entry['id'] == i)


def list_members(document: Document) -> list[int]:
    return [entry['id'] for entry in document['controllers'] if not entry.get('removed')]


def add_entry(document: Document, **keys: object) -> int:
    """Append a controller in a zone of its own, and return its ID."""
    i: int = document['controllers'][-1]['id'] + 1
    entry = {'id': i, 'name': f'controller-{i}', 'address': f'127.0.0.1:{API_PORT + i}', 'zone': f'zone-{i}'}
    document['controllers'].append(entry | keys)
    return i


def remove_entries(document: Document, ids: Iterable[int]) -> None:
    for i in ids:
        find_entry(document, i)['removed'] = True
