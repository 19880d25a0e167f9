"""Certificates for stations and masters on 127.0.0.1."""
import subprocess


def issue_certificates(*names: str) -> None:
    """Write NAME.crt and NAME.key to the working directory, for each of names and for their issuer, ca."""
    leaf_flags = ['-CA', 'ca.crt', '-CAkey', 'ca.key', '-addext', 'subjectAltName=IP:127.0.0.1', '-addext', 'basicConstraints=CA:FALSE']
    for name in ('ca', *names):
        subprocess.run(['openssl', 'req', '-x509', '-newkey', 'rsa:2048', '-nodes', '-subj', f'/CN={name}', '-keyout', f'{name}.key',
                        '-out', f'{name}.crt', *([] if name == 'ca' else leaf_flags)], check=True, capture_output=True)
