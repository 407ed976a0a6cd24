package writer

import (
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

const (
	// After maxWithdrawalTicks without the confirmation of every other member, an exclusion is voided in the config store.
	maxWithdrawalTicks = 3
	voidingTimeout     = 2 * time.Second
)

// updateExclusions applies the current state and connections to the exclusions.
func (w *Writer) updateExclusions() {
	defer w.completions.run(false)
	defer w.outbox.run(false)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	state := w.config.GetState()
	if w.ctx.Err() != nil || !state.IsOpen(w.config.Journal.ID) {
		return
	}
	commit := w.appender.Commit()
	w.completions.add(w.appender.UpdateExclusions(state.ListMembers(w.config.Journal.Group), nil)...)
	if w.appender.Commit() > commit {
		w.progressed.Notify()
	}
}

// voidStalledExclusions runs at each tick, and requires the mutex.
func (w *Writer) voidStalledExclusions() {
	state := w.config.GetState()
	for index, record := range state.ListMembers(w.config.Journal.Group) {
		m := &w.members[index]
		if !w.appender.IsWithdrawing(index) || m.conn == nil {
			m.withdrawalTicks = 0
			continue
		}
		if m.withdrawalTicks++; m.withdrawalTicks >= maxWithdrawalTicks && w.isVoiding.CompareAndSwap(false, true) {
			w.config.Scheduler.Go(func() { w.voidExclusion(cluster.AnnounceStart(record.ID, record.DiskID, state)) })
		}
	}
}

// voidExclusion commits rewrite, which raises the revision of a member's record. The next tick repeats a failed attempt.
func (w *Writer) voidExclusion(rewrite cluster.Decision) {
	defer w.isVoiding.Store(false)
	ctx, cancel := w.config.Scheduler.WithTimeout(w.ctx, voidingTimeout)
	defer cancel()
	if _, err := w.config.UpdateState(ctx, rewrite); err == nil {
		w.updateExclusions()
	}
}
