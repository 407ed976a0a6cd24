package simulation

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/series"
)

const (
	writeTimeout    = 400 * time.Millisecond
	writeRetryDelay = 100 * time.Millisecond
)

// stream is a stream with one producer, which retries each operation until it
// is acknowledged.
type stream struct {
	series.Stream
	index      int
	rangeIndex uint32
	// history[count] is the content after count operations.
	history           []content
	acknowledgedCount int
	acknowledgedAt    time.Duration
	// answeredAt is the start of the last query that got an answer.
	answeredAt time.Duration
}

func (t *stream) isIdle() bool { return t.acknowledgedCount == len(t.history)-1 }

func bootClient(p *process) {
	p.loadMirror()
	for _, target := range p.streams {
		p.spawn(func() { p.runProducer(target) })
	}
	p.spawnLoop(p.settings.writeInterval/2, p.sendQuery)
}

func (p *process) runProducer(target *stream) {
	for generation := 0; !p.isIngestStopped; p.sleep(p.drawDuration(0, 2*p.settings.writeInterval)) {
		op := p.drawOperation(uint16(len(target.history)))
		target.history = append(target.history, op.apply(target.history[target.acknowledgedCount]))
		for generation++; !p.tryWrite(target, op, generation); generation++ {
			routes := p.mirror
			p.waitUntil(writeRetryDelay, func() bool { return p.mirror.Ranges[target.rangeIndex] != routes.Ranges[target.rangeIndex] })
		}
		target.acknowledgedCount++
		target.acknowledgedAt = p.now
		p.count("acknowledged writes")
	}
}

func (p *process) tryWrite(target *stream, op *operation, generation int) bool {
	current := p.mirror.Ranges[target.rangeIndex]
	return current.Owner != 0 && call(p, p.journals[current.Owner].writer, writeTimeout, func(n *node, reply func(*struct{})) {
		n.write(target, op, current.Epoch, generation, reply)
	}) != nil
}

// sendQuery asks the owner of a stream or a former owner. The answer must be the
// content at some moment between the request and the reply.
func (p *process) sendQuery() {
	target := p.streams[p.random.IntN(len(p.streams))]
	owners := p.ranges[target.rangeIndex].owners
	if len(owners) == 0 {
		return
	}
	owner := owners[max(len(owners)-1-p.random.IntN(2), 0)]
	oldestCount, startedAt := target.acknowledgedCount, p.now
	sendRequest(p, p.journals[owner].writer, func(n *node, reply func(*content)) {
		n.spawn(func() { reply(n.query(target)) })
	}, func(actual *content) {
		if actual == nil {
			return
		}
		p.count("checked queries")
		target.answeredAt = max(target.answeredAt, startedAt)
		if expected := target.history[oldestCount:]; !slices.Contains(expected, *actual) {
			p.fail(checkQueryResult, "stream %d has %v, expected one of %v", target.index, *actual, expected)
		}
	})
}
