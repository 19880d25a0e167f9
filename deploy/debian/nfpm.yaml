# scripts/release.sh runs nfpm in the directory of one archive, and sets the variables.
name: gridpact
arch: ${PACKAGE_ARCHITECTURE}
version: ${PACKAGE_VERSION}
version_schema: none
section: net
priority: optional
maintainer: gridpact maintainers <maintainers@gridpact.invalid>
homepage: https://github.com/mistral-grid/gridpact
description: |
  agreement on one load-shedding setpoint among substation controllers
  Controllers agree on a setpoint every 250 ms over narrow, metered links,
  and each proves that the others have it before it acts.
depends: [systemd | systemd-standalone-sysusers]
recommends: [chrony]
umask: 0o022
contents:
  - {src: gridpact, dst: /usr/bin/gridpact}
  - {src: deploy/gridpact.service, dst: /usr/lib/systemd/system/gridpact.service}
  - {src: deploy/sysusers.conf, dst: /usr/lib/sysusers.d/gridpact.conf}
  - {src: deploy/sysctl.conf, dst: /usr/lib/sysctl.d/60-gridpact.conf}
  - {src: deploy/node.env, dst: /etc/gridpact/node.env, type: config}
  - {dst: /etc/gridpact/keys, type: dir}
  - {src: LICENSE, dst: /usr/share/doc/gridpact/copyright}
  - {src: ../manual, dst: /usr/share/doc/gridpact, type: tree}
scripts:
  postinstall: deploy/debian/postinst
  preremove: deploy/debian/prerm
