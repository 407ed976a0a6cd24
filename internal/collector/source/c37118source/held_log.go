package c37118source

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/formats/c37118"
)

// The markers of a held log are command frames, which an import ignores. docs/internals/formats/spool.md describes them.
const (
	// startMarker and anchorMarker end the state that precedes the held frames. anchorMarker follows the anchor.
	startMarker c37118.Command = 0x0F01 + iota
	anchorMarker
	breakMarker
)

// minStaleLogBytes is the size by which a log may exceed twice its held frames before it is replaced.
const minStaleLogBytes = 64 << 10

// heldLog records the input of the matcher while frames wait. Its replay gives a new Receiver the same frames and evidence.
// The replay can also repeat frames that were released meanwhile, which runs make harmless.
type heldLog struct {
	isActive, isReplaying bool
	// endsInBreak is set if no data frame follows the last breakMarker.
	endsInBreak bool
	// takenBytes is the size of the log before untaken.
	takenBytes int
	untaken    []byte
}

func (l *heldLog) addMarker(marker c37118.Command) {
	if l.isActive {
		l.untaken, l.endsInBreak = append(l.untaken, c37118.EncodeCommand(marker, 0, 0)...), marker == breakMarker
	}
}

func (l *heldLog) addFrame(frame c37118.Frame, followsBreak bool) {
	if !l.isActive {
		return
	}
	if followsBreak && !l.endsInBreak {
		l.addMarker(breakMarker)
	}
	l.untaken, l.endsInBreak = frame.AppendTo(l.untaken), l.endsInBreak && frame.Type != c37118.TypeData
}

// takeHeldLog returns the fields of source.Output.
func (r *Receiver) takeHeldLog() (content []byte, isReplacement bool) {
	l := &r.heldLog
	switch {
	case len(r.matcher.held) == 0:
		isReplacement, *l = l.isActive, heldLog{}
	case !l.isActive || l.takenBytes > 2*r.matcher.heldBytes+len(r.encodeConfig(r.matcher.current))+len(r.encodeConfig(r.lastConfig))+minStaleLogBytes:
		isReplacement = true
		r.restartHeldLog()
	}
	content, l.untaken, l.takenBytes = l.untaken, nil, l.takenBytes+len(l.untaken)
	return content, isReplacement
}

// restartHeldLog replaces the log by one that leads to the current state of the matcher.
func (r *Receiver) restartHeldLog() {
	l, m := &r.heldLog, &r.matcher
	*l = heldLog{isActive: true}
	if l.untaken = append(l.untaken, r.encodeConfig(m.current)...); m.anchor == nil {
		l.addMarker(startMarker)
	} else {
		l.addFrame(m.anchor.Frame, false)
		l.addMarker(anchorMarker)
	}
	for index := range len(m.held) + 1 {
		if pending := m.pending; pending != nil && pending.index == index {
			new(c37118.Splitter).Push(r.encodeConfig(pending.config), func(frame c37118.Frame) {
				frame.Seconds = uint32(pending.sentAt / time.Second)
				frame.Fraction = uint32(pending.sentAt % time.Second * time.Duration(pending.config.TimeBase) / time.Second)
				l.addFrame(frame, pending.followsBreak)
			})
		}
		if index < len(m.held) {
			l.addFrame(m.held[index].Frame, m.held[index].followsBreak)
		}
	}
}

// RestoreHeldFrames replays the held log of an earlier process, before the first session. A log of release 0.4.0 has no marker.
func (r *Receiver) RestoreHeldFrames(content []byte, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	m, isStarted := &r.matcher, false
	r.heldLog.isReplaying = true
	r.counters.Add(source.CorruptBytes, new(c37118.Splitter).Push(content, func(frame c37118.Frame) {
		if frame.Type != c37118.TypeCommand || len(frame.Body) != 2 {
			if r.receiveFrame(frame, now); !isStarted {
				m.evaluateObservation(false) // The configuration is not known to describe the frames that follow it.
			}
			return
		}
		marker := c37118.Command(binary.BigEndian.Uint16(frame.Body))
		if marker == breakMarker {
			r.addBreak()
			return
		}
		if marker == anchorMarker && len(m.held) == 1 && m.current != nil {
			m.anchor, m.held, m.heldBytes = &m.held[0], nil, 0
		}
		isStarted = true
		m.followsUnconfirmed = m.current != nil // The log does not record it, and true decodes fewer frames.
	}))
	r.addBreak()
	// The next TakeOutput removes or replaces the log.
	r.heldLog = heldLog{isActive: len(content) > 0, takenBytes: math.MaxInt / 2}
}
