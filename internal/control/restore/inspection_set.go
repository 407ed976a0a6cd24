package restore

import (
	"sync"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// inspectionSet runs one inspection for each address of a set that grows meanwhile. One task calls its methods.
type inspectionSet struct {
	scheduler    task.Scheduler
	inspect      func(address string) answer
	isStarted    map[string]bool
	pendingCount int
	hasResult    task.Signal

	mutex   sync.Mutex
	results []inspectionResult
}

type inspectionResult struct {
	address string
	answer
}

func newInspectionSet(scheduler task.Scheduler, inspect func(address string) answer) *inspectionSet {
	return &inspectionSet{scheduler: scheduler, inspect: inspect, isStarted: map[string]bool{}, hasResult: task.NewSignal()}
}

func (s *inspectionSet) startOnce(address string) {
	if s.isStarted[address] {
		return
	}
	s.isStarted[address] = true
	s.pendingCount++
	s.scheduler.Go(func() {
		result := inspectionResult{address, s.inspect(address)}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.results = append(s.results, result)
		s.hasResult.Notify()
	})
}

// waitForNext may be called once for each started inspection.
func (s *inspectionSet) waitForNext() inspectionResult {
	for {
		result, isFound := s.takeResult()
		if isFound {
			s.pendingCount--
			return result
		}
		s.scheduler.Select(task.Channels{s.hasResult})
	}
}

func (s *inspectionSet) takeResult() (_ inspectionResult, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.results) == 0 {
		return inspectionResult{}, false
	}
	result := s.results[0]
	s.results = s.results[1:]
	return result, true
}

// discardRemaining waits until every inspection has ended.
func (s *inspectionSet) discardRemaining() {
	for s.pendingCount > 0 {
		s.waitForNext()
	}
}
