package simulation

import "time"

// route is one direction between two hosts.
type route struct{ from, to int }

// drawArrival returns the time at which a message arrives. A partition delays
// it, as retransmission does.
func (s *simulation) drawArrival(from, to *host) time.Duration {
	return max(s.now, s.blockedUntil[route{from.index, to.index}]) + s.drawLatency(50*time.Microsecond, time.Millisecond)
}

// drawLatency has a long tail while faults are injected.
func (s *simulation) drawLatency(low, high time.Duration) time.Duration {
	if s.isFaulty && s.drawChance(s.settings.stallProbability) {
		return time.Millisecond << s.random.IntN(12)
	}
	return s.drawDuration(low, high)
}

// send runs deliver on the process to, unless that has ended. Messages can overtake each other.
func (p *process) send(to *process, deliver func()) {
	if !p.isDead {
		p.schedule(&event{at: p.drawArrival(p.host, to.host), host: to.host, process: to, run: deliver})
	}
}

// pipe is one direction of a connection, which keeps the order of its messages.
type pipe struct {
	from, to *process
	queue    []func()
}

func (c *pipe) send(deliver func()) {
	c.queue = append(c.queue, deliver)
	c.from.send(c.to, func() {
		oldest := c.queue[0]
		c.queue = c.queue[1:]
		oldest()
	})
}

// handler serves a request on a server of type S. It must not wait, but it may
// reply from a task that it spawns. A nil reply is a failure.
type handler[S, R any] func(server S, reply func(*R))

// sendRequest calls receive at most once. A delayed request can reach a later
// process of the host.
func sendRequest[S, R any](p *process, to *host, handle handler[S, R], receive func(*R)) {
	reply := func(response *R) {
		p.schedule(&event{at: p.drawArrival(to, p.host), host: p.host, process: p, run: func() { receive(response) }})
	}
	if p.isDead {
		return
	}
	p.schedule(&event{at: p.drawArrival(p.host, to), host: to, run: func() {
		if to.process != nil && to.process.server != nil {
			handle(to.process.server.(S), reply)
		} else if !to.isSilent {
			reply(nil)
		}
	}})
}

// callAll returns the replies by target, once isEnough accepts them, all have
// arrived, or timeout has passed. isEnough may be nil.
func callAll[S, R any](p *process, targets []*host, timeout time.Duration, handle handler[S, R], isEnough func([]*R) bool) []*R {
	replies, replyCount, isDone := make([]*R, len(targets)), 0, len(targets) == 0
	for index, target := range targets {
		sendRequest(p, target, handle, func(response *R) {
			if !isDone {
				replies[index] = response
				replyCount++
				isDone = replyCount == len(targets) || (isEnough != nil && isEnough(replies))
			}
		})
	}
	p.waitUntil(timeout, func() bool { return isDone })
	isDone = true
	return replies
}

// call returns nil after a failure or a timeout, when the outcome is unknown.
func call[S, R any](p *process, to *host, timeout time.Duration, handle handler[S, R]) *R {
	return callAll(p, []*host{to}, timeout, handle, nil)[0]
}
