package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSettingThatKeepsItsValueStillExcludesEarlierCalls(t *testing.T) {
	state, ticket := NewState(1, 1), Ticket{}
	steps, err := ReplaceSettings(ticket, SetRetention(0))(state)
	require.NoError(t, err)
	require.Equal(t, []Step{{Settings: &Settings{}}}, steps)

	state.Settings.Revision++
	steps, err = ReplaceSettings(ticket, SetRetention(0))(state)
	require.NoError(t, err)
	require.Empty(t, steps)
	_, err = ReplaceSettings(ticket, SetRetention(time.Hour))(state)
	require.ErrorIs(t, err, ErrTicketOutdated)
}
