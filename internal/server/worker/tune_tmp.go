package worker
import ("os";"strconv")
func tune(name string, value float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("T_"+name), 64); err == nil { return v }
	return value
}

func (w *Worker) logTmp(number uint64, r *round) {
	var c [2][4]int
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for m := range w.submitters {
		s, ok := r.members[m]
		k := 0
		if ok { k = 1 }
		if s.hasLatePart { k = 2 }
		if s.isListed { k = 3 }
		c[3*int(m)/len(w.identity.Configuration.Members)/2][k]++
	}
	w.options.Recorder.Logger.Debug("none/early/late/listed", "round", number, "near", c[0], "far", c[1])
}
