package wire

import "time"

// TimestampUnit is the resolution of a datagram's timestamp, and of an Echo.
const TimestampUnit = time.Millisecond

// maxEchoUnits keeps an Echo within two bytes.
const maxEchoUnits = 1<<13 - 1

// Echo is the last message of a datagram. It returns the one-way delay of the receiver's
// last datagram, by the two controllers' clocks. A clock offset can make it negative.
type Echo struct{ Delay time.Duration }

func (m *Echo) code(c *coder) {
	units := max(-maxEchoUnits, min(int64(m.Delay.Round(TimestampUnit)/TimestampUnit), maxEchoUnits))
	codeMapped(c, &m.Delay, encodeZigzag(units), 2*maxEchoUnits, func(encoded uint64) time.Duration { return time.Duration(decodeZigzag(encoded)) * TimestampUnit })
}
