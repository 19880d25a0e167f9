#!/usr/bin/env bash
# Installs a package on three hosts as docs/deployment.md says, and sheds load. Usage: test-package.sh PACKAGE
# Each host is an overlay of the root file system. test-release.sh runs this in new mount, network and PID namespaces.
set -euo pipefail
if (($$ != 1)); then
	echo "process id=$$, expected 1: run scripts/test-release.sh instead" >&2
	exit 2
fi

ip link set lo up
for id in 0 1 2; do
	mkdir -p "host-$id"/{changes,work,root}
	root=host-$id/root
	mount -t overlay -o "lowerdir=/,upperdir=host-$id/changes,workdir=host-$id/work" overlay "$root"
	mount -t proc proc "$root/proc"
	mount --bind /dev "$root/dev"
	mount --bind . "$root/mnt"
	chroot "$root" bash -euo pipefail -s "$1" "$id" <<-'END'
		cd /mnt
		dpkg --install "$1"
		systemd-analyze verify gridpact.service
		[[ -e cluster ]] || gridpact init --dir cluster --controllers 3 --max-faults 1
		install -m 644 cluster/cluster.yaml /etc/gridpact/
		install -m 600 -o gridpact cluster/cluster.key /etc/gridpact/
		install -m 600 -o gridpact "cluster/keys/$2.key" /etc/gridpact/keys/
		sed -i "s/^GRIDPACT_ID=.*/GRIDPACT_ID=$2/" /etc/gridpact/node.env

		# No service manager runs here, so this applies the unit's user, directory, environment and command.
		get_setting() { sed -n "s/^$1=//p" /usr/lib/systemd/system/gridpact.service; }
		install -d -o "$(get_setting User)" -m "$(get_setting StateDirectoryMode)" "/var/lib/$(get_setting StateDirectory)"
		set -a && source "$(get_setting EnvironmentFile)"
		cd /
		setpriv --reuid "$(get_setting User)" --regid "$(get_setting Group)" --clear-groups sh -c "$(get_setting ExecStart)" &
	END
done

run_client() { chroot host-0/root gridpact "${@:2}" --config /etc/gridpact/cluster.yaml --id "$1"; }
has_shed() { run_client "$1" status --json | jq -en 'input.output | .valid and .setpoint_kw == 120000'; }
wait_until() {
	local deadline=$((SECONDS + 60))
	until "$@" &>last-attempt.log; do
		((SECONDS < deadline)) || { cat last-attempt.log && echo "timeout of 60 s: $*" >&2 && exit 1; }
		sleep 0.5
	done
}
wait_until run_client 0 resume
wait_until run_client 1 propose 120000 --slot-count 400
for id in 0 1 2; do wait_until has_shed "$id"; done

chroot host-2/root dpkg --purge gridpact
test ! -e host-2/root/usr/bin/gridpact
test -s host-2/root/etc/gridpact/keys/2.key
test -n "$(ls host-2/root/var/lib/gridpact)"
