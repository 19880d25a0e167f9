package memfs

// SectorPool deduplicates the sectors of files that many disks store. It never evicts a sector.
// The zero value is empty. It is not safe for concurrent use.
type SectorPool struct {
	sectors map[sector]*sector
}

// ShareSectors replaces the synced sectors of each file whose path isShared accepts with equal ones from pool.
// No read or fault can observe that, because synced sectors are immutable.
func (f *FS) ShareSectors(pool *SectorPool, isShared func(path string) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if pool.sectors == nil {
		pool.sectors = map[sector]*sector{*zeroSector: zeroSector}
	}
	for path, file := range f.files {
		if !isShared(path) {
			continue
		}
		for index, data := range file.synced {
			if shared := pool.sectors[*data]; shared != nil {
				file.synced[index] = shared
			} else {
				pool.sectors[*data] = data
			}
		}
	}
}
